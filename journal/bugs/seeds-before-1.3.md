# Four of 20,000 new seeds fail their recovery check

`testing/simulator/run --first-seed 131000000 --seeds 20000` on commit 3be0568e broke none of P1 to P8. Four seeds failed a check of the recovery. All were traced later.

| Seeds | Failure | Suspected cause |
| --- | --- | --- |
| 131001914, 131005438 | A whole chain keeps two members in one site, although another site has none. | Traced and [fixed](chain-stays-in-two-sites.md) later. |
| 131004306, 131017396 | One client still waits 5 s after a gateway has lost its link to a head. | Traced and [fixed](idle-head-vetoes-gateway-report.md) later. |

Earlier, on 6e08dff3, 6,000 seeds from 130000000 had no failure.
