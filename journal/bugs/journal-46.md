# journal-46: undiagnosed timeouts at peak load

State: open

The project had recorded this limit. It has no script.

Their evidence was not kept, and they have not recurred.

No fix has been attempted.
