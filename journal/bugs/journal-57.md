# journal-57: tests were narrowed

State: open

The project had recorded this limit. It has no script.

The takeover test never loses a proxy and its slot together, and the handoff test translates no path.

No fix has been attempted.
