# A site without its archive serves past a fence (open)

- **Found by** a model, which listed it with a script.
- **Mended: the report.** `release` said that the old cluster "is fenced", having only written to the archive. It now says where the fence is, and that nothing shows that the old cluster has read it. `TestAReleaseKnowsThatNoFenceReachesAClusterThatStoppedItsArchive` and three others read the new words.
- **Not mended: the serving.** The sites share only the archive. The old one sees the same whether the archive is lost or has a fence, and must serve in the first case. The new one sees the same whether the old one is dead or cut off, and must be released in the first case. Only a lease would close it, and then every outage of an archive would stop its cluster.
