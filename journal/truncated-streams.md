# A gateway's crash behind a proxy

## Problem

The SDKs do not check that a stream ends with its last event. They rely on HTTP to report a truncated
body. nginx 1.22 declares HTTP/1.0 to its upstream by default, and such a body ends with its connection.
Streams therefore set `SO_LINGER` to 0, so that a crash resets the connection. That had been tested only
over plain HTTP, with nothing between nginx and the gateway.

`TestLoadBalancersReportGatewayCrash` kills a gateway under 15 clients: OpenAI's Go SDK, four calls of
OpenAI's and Anthropic's Python SDKs, and ten JavaScript clients. With nginx 1.22.1 and HAProxy 2.6.12:

| Route | Gateway | With the reset | With chunks |
|---|---|---|---|
| HAProxy | HTTP, HTTPS | raises | raises |
| nginx | HTTP | raises | raises |
| nginx | HTTPS | **looks complete** | raises |
| nginx, then a TCP proxy | HTTP, HTTPS | **looks complete** | raises |

Under TLS, that nginx takes a reset for a clean shutdown. A TCP proxy, such as a sidecar or a port
forward, passes it on as an ordinary close. The first guess was that only TLS was affected.

## Options

| Option | Finding |
|---|---|
| Document `proxy_http_version 1.1` | The default would stay wrong, and silently. nginx's current source defaults to 1.1, but Debian 12's does not. |
| Refuse streams over HTTP/1.0 | Safe, but it breaks every nginx with its defaults. |
| Always leave an incomplete event outstanding | The format tells a parser to discard it at the end. |
| A `Content-Length` that only a complete stream reaches | The length is unknown, and padding would take megabytes. |
| **Chunks, although the request says HTTP/1.0** | nginx decodes them whichever version it has declared (`ngx_http_proxy_input_filter_init`). |

HTTP forbids chunks in the answer to an HTTP/1.0 request, so they are sent only if the request may be
nginx's: it came over TLS, or it has `Connection: close`, which nginx adds and which is redundant in
HTTP/1.0. A client that cannot decode them still parses the same events. Each chunk holds whole events, and
a size line is an unknown field. Other HTTP/1.0 requests keep the unframed body and the reset.

One case is out of a gateway's reach, by reasoning: an HTTP proxy between nginx and the gateway may remove
the chunks itself.

[Proxies in series](bug-proxy-chain.md) later made every stream chunked.
