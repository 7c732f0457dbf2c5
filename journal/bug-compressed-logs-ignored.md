# `tandem usage` ignored logs that were not compressed with gzip

**Found by** reading the code, and then reproduced.

**How it showed.** In a directory of rotated logs, the records in `.zst`, `.xz` and `.bz2` files were missing from the sums, without a message.

**Cause.** Only the name `.gz` selected a decompressor. Any other file was read as text, in which the command skips what is no usage record.

**Fix.** The first bytes select gzip, zstd, xz or bzip2, also on standard input. Any other binary file is an error.

**Cost.** One more dependency, for xz. A directory with a binary `*.log*` file is now refused.

**Test.** `TestUsageReadsCompressedLogs`.
