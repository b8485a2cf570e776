package io.leglock.operations;

import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ClusterDirectory;
import io.leglock.runtime.config.ProcessConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;

/** Replaces the certificates that name the former host of their process. */
public final class MovedCertificates {
  private MovedCertificates() {}

  /**
   * Returns the processes that got a certificate, which needs their CA's key in {@code directory}.
   */
  public static List<ProcessConfig> reissueCertificates(
      ClusterDirectory directory, ClusterConfig config) throws IOException {
    List<ProcessConfig> movedProcesses = new ArrayList<>();
    for (ProcessConfig process : config.listProcesses()) {
      if (config.usesTls()
          && !process.drained()
          && Files.exists(directory.getCaKeyFile(!process.isVenue()))
          && Files.exists(directory.getCertificateFile(process.name()))
          && !CertificateAuthority.certifiesHost(directory, process)) {
        CertificateAuthority.issueCertificate(directory, process);
        movedProcesses.add(process);
      }
    }
    if (!movedProcesses.isEmpty()) {
      HostBundles.rewriteBundles(directory, config);
    }
    return movedProcesses;
  }
}
