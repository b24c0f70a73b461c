# Where the time goes at the whole peak

## Question

At scale 1 on machines that are not saturated, which stage of a handoff takes its 20 ms, what do the machines do meanwhile, and what fails first
under more load? One 32-core machine carries a quarter of the peak, and loopback hides sequential round trips. [96 cores](peak-on-96-cores.md) are
overloaded, so this uses the 224 cores of release 151484b's measurement.
