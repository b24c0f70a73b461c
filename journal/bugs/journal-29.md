# journal-29: root on a whole VM can read its host keys and evade recording

State: no bug

The project had recorded this limit. That is what root on a real server can do. The promises of recording exclude it.
