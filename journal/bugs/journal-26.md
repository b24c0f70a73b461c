# journal-26: socket buffers exceed a slot's memory limit

State: open

The project had recorded this limit. An independent tester (a model) reproduced it, as journal-26.

Four processes held 1,280 MiB in socket pairs. The limit counts only mapped memory, since slots have no cgroup.

No fix has been attempted. `test/knownissues/journal/26_socket_buffers_exceed_memory_limit.py` is expected to fail.
