# A client that read steadily was disconnected

**Found by** an independent model-run check of the clients.

**How it showed.** The last events of a long response, 4 MB read at 50 KB/s, were cut off after 3.3 MB.

**Cause.** The timeout of 60 s covered a whole write, in streams and in ordinary responses.

**Fix.** A blocked write is repeated each second, and the connection is closed only after 60 s in which the kernel has accepted no byte.

**Cost.** One system call a second for each blocked client.

**Test.** `TestSteadyReaderOutlastsStallTimeout`.
