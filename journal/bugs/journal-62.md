# journal-62: evidence is old or partial

State: open

The project had recorded this limit. It has no script.

The long soak precedes takeover and visits. The race run omits the protocols, decoys, analysis and capture nodes.

No fix has been attempted.
