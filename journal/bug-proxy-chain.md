# A gateway's crash behind proxies in series

**Found by** an independent model-run check of the clients. Behind default nginx and then HAProxy, a gateway's SIGKILL ended the SDKs' streams without an error.

**Cause.** nginx declares HTTP/1.0. The [earlier fix](truncated-streams.md) sent chunks only to a request with nginx's `Connection: close`, and HAProxy replaces or removes that header. The body was then unframed, and HAProxy passed the reset on as an ordinary close.

**Wrong guess.** That entry reasoned that a proxy in between removes the chunks, so that the gateway can do nothing. The first plan was therefore to refuse such requests. A mock server that sends one chunk and closes showed otherwise, with nginx 1.22.1 and HAProxy 2.6.12:

| From the client | The gateway gets HTTP/1.0 with | A truncated chunked body |
|---|---|---|
| nginx | `Connection: close` | raises |
| nginx, HAProxy | `Connection: keep-alive` | raises |
| nginx, HAProxy with `http-server-close` | no such header | raises |
| HAProxy, nginx | `Connection: close` | raises |
| nginx, nginx | `Connection: close` | **looks complete** |

**Fix.** Every stream is chunked. No header tells a proxy from a client.

**Cost.** An HTTP/1.0 client that cannot decode chunks sees size lines between the events, which an SSE parser ignores. It still gets the reset.

**Still open: two nginx in series.** The inner one turns the truncation into an ordinary end of an HTTP/1.0 body, after the gateway has died. Its request is byte for byte that of a single default nginx, which must work, so the gateway cannot refuse it either. A `Content-Length` would survive, but is unknown when a stream starts.

**Tests.** `TestHTTP10BodyIsChunked`, and the route "nginx and HAProxy" of `TestLoadBalancersReportGatewayCrash`. `TestKnownIssues/two_nginx_hide_truncation` shows the open case.
