# A wrong namespace and a lost seed

**Found by** an independent model-run check of the clients.

**Namespace.** A call of the top-level function `files.read` was returned as `read` in the namespace `files`. The model sees `namespace.name`, and the gateway split that at the first namespace that is a prefix. Namespaces with dots had the same fault. A response now saves the namespace of each name for which the prefix is ambiguous. Saving that of every tool was rejected, because a response's metadata has 64 KiB. Two tools that the model would call by one name get a 400; the second used to be dropped. The tests are `TestToolNamesWithDotsKeepTheirNamespace` and `TestToolsWithOneQualifiedNameAreRefused`.

**Seed.** A response that named another model got a random seed. One branch inherited both the seed and the sampler's state, and only the state depends on the model. The test is `TestContinuations/seed_of_another_model`.

Neither fix has a cost.
