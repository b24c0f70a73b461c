# journal-46: undiagnosed timeouts at peak load

State: open

The project had recorded this limit. It has no script.

Their evidence was not kept, and they have not recurred.

Later timeouts of Modbus clients at the peak were those of [peak-8](peak-8.md), which is fixed.
