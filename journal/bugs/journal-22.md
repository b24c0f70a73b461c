# journal-22: records are lost with both of their disks

State: no bug

The project had recorded this limit. Two machines are promised, and no number of copies survives the loss of all. The loss is reported.
