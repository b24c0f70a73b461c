# journal-59: the reducer drops connections that are far behind schedule

State: open

The project had recorded this limit. It has no script.

38 violations of one late run were never examined.

No fix has been attempted.
