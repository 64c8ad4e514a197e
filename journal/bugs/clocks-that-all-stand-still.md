# Ages are short if all machines and their dates stand still

An age is the time between a watermark and the answer. Each node has two sources of time: its monotonic clock and its date. A pause that stops only the first is noticed by the second, and a pause of some machines is noticed by the others.

Suppose that every machine is paused at one instant for a minute, with both its clocks. Each node then takes the same steps, reads the same clocks and gets the same messages as in a history without the pause. So it gives the same age,
which in one of the two histories is a minute short. No protocol inside the cluster can differ between them.

No write can be acknowledged during such a pause, so the answer still has every write that its age vouches for. Only a clock outside can show the difference: a client can compare `minitable_watermark()` with its own date, and a time service moves the dates soon after.

It is therefore a limit of the design, under "Clocks and trust" in the guarantees. `ClusterClockTest` keeps it as a `@KnownBug`.
