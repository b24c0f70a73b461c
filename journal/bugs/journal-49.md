# journal-49: a packet-spliced session ends with its decoy, agent or proxy

State: no bug

The project had recorded this limit. The promise of the splice states these limits, and the option is off by default.
