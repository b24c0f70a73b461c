# journal-27: bundled sandboxes share their host's kernel

State: no bug

The project had recorded this limit. The threat model trusts no decoy host, and containment is enforced outside it. No promise covers a kernel exploit between slots.
