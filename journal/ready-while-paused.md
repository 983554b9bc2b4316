# /readyz passed on a node that refused every payment

**Found by** a model that tested operations.

**Symptom.** A validator with only its reserve left refused each payment, and a load balancer kept sending it a share of them.

**Cause.** Readiness ignored the pause for lack of space.

**Fix.** The probe, the gRPC health service and `nerova_ready` fail while the node pauses and the network does not. If all nodes failed during a pause of the network, a load balancer would also cut off reads and the freezes that the reserve is kept for.

**Cost.** Such a node gets no reads through the load balancer.

**Test.** `TestNodeThatRefusesPaymentsIsNotReady`.

The dashboard shared the readiness check, and so reported "no recent block" for a node that only refused payments. `TestLowSparePowerRefusedPaymentsAndAFenceAreShown` caught that, and the dashboard now asks whether the node is current.
