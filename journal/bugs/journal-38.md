# journal-38: full hosts with different kernels make handoffs fail

State: open

The project had recorded this limit. It has no script.

A slot shows its host's kernel in `uname -a`, and the persona has only one.

No fix has been attempted.
