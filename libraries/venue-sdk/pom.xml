<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.leglock</groupId>
    <artifactId>leglock-libraries</artifactId>
    <version>${revision}</version>
  </parent>
  <artifactId>leglock-venue-sdk</artifactId>
  <description>Runs a venue: sessions, throttle, TLS, ledger, ballots, health and metrics</description>

  <dependencies>
    <dependency>
      <groupId>io.leglock</groupId>
      <artifactId>leglock-participant</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.leglock</groupId>
      <artifactId>leglock-runtime</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-enforcer-plugin</artifactId>
        <configuration>
          <rules>
            <bannedDependencies>
              <message>The venue SDK must not depend on the client, on Raft or on a higher layer.</message>
              <excludes combine.children="append">
                <exclude>io.leglock:leglock-client</exclude>
              </excludes>
            </bannedDependencies>
          </rules>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
