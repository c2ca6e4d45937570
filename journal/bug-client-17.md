# client-17: no alert preceded the expiry of a prober's certificate

**Found by** a model-run tester of the operator's tools, with a real Prometheus.

**Symptom.** With the documented scrape job, a connected prober whose certificate had 10 days left fired no alert.

**Cause.** That job lists only coordinators.

**Fix.** Coordinators export the earliest expiry of their connected probers, and a rule uses it.

**Cost.** None.

**Tests**, failing without the fix: `TestCoordinatorExportsExpiryOfProberCertificate`, `TestAlertRules`.

**On real processes.** In the tester's case `GossipmapProberCertificateExpiring` fires. The script still exits with 1, because it expects the name of the coordinators' alert.
