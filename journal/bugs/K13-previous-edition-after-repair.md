# K13: A name went back an edition after a repair

- **Found by:** A documented limit; an independent tester (a model) showed it on real processes.
- **Showed:** All voters and the holders of the latest entry were stopped during a repair.
- **Cause:** The repair completed a list without the lost marks.
- **Fix:** It refuses without a confirmation. With one, surviving provider records make the name time out. If those are lost too, every running node has the state of a history without that edition, so none can tell.
- **Cost:** As for K11.
- **Test:** TestUnconfirmedRepairInAPartitionCausesNoDenial.
