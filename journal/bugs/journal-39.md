# journal-39: whole VMs cannot carry a storm

State: no bug

The project had recorded this limit. Sixty machines for one visit each cannot serve 1,000 visits of 30 s a minute. That needs 500, or slots.
