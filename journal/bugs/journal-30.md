# journal-30: trusted parts have wide powers

State: no bug

The project had recorded this limit. The threat model trusts proxies, switches and capture nodes, and promises nothing once one is taken over.
