# The Go client retried in vain

**Found by** an independent model-run check of the clients.

**How it showed.** Behind an HTTP/2 load balancer, a stream on a silent connection failed after 73 s although new connections worked. An upload of over 10 s never succeeded. An invalid tool schema was retried for 60 s.

**Cause.** Cancelling an HTTP/2 request leaves its connection in the pool. The silence timer ran during the upload. Every unknown error counted as retryable.

**Fix.** The timer closes the connection unless another request of the client has received bytes on it meanwhile. It restarts whenever more of the body has been acknowledged, which is what the transport has read less the kernel's send queue. Encoding errors are final, and `New` refuses an API key that cannot be a header.

**Rejected.** HTTP/2 pings need a transport of the client's own, but it uses `http.DefaultClient` or the caller's. Counting only the transport's reads is not enough, because the kernel accepts megabytes at once.

**Cost.** One goroutine while a request with a body waits for its response. Closing an HTTP/2 connection also breaks requests that other code has on it. Outside Linux and macOS, and inside a proxy's buffer, the end of an upload still counts as silence.

**Tests.** Those of `client/silence_test.go`, and `TestEncodingErrorIsNotRetried`.
