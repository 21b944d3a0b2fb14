# The chaos seeds that once failed

See below.
