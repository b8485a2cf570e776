<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.leglock.testing</groupId>
    <artifactId>leglock-testing</artifactId>
    <version>${revision}</version>
  </parent>
  <artifactId>leglock-simulation</artifactId>
  <description>Deterministic simulation of a whole cluster</description>

  <properties>
    <!-- A seed's objects die together, so a large young generation copies almost none. -->
    <argLine>-XX:+UseParallelGC -Xmn1536m -Xmx4g -XX:ReservedCodeCacheSize=1g</argLine>
    <test.threadCount>${test.simulationJobCount}</test.threadCount>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.leglock.product</groupId>
      <artifactId>leglock-coordinator</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.leglock.product</groupId>
      <artifactId>leglock-config-log</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.leglock.product</groupId>
      <artifactId>leglock-gateway</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.leglock.testing</groupId>
      <artifactId>leglock-venue-simulator</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.leglock</groupId>
      <artifactId>leglock-client</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
    <dependency>
      <groupId>io.leglock.core</groupId>
      <artifactId>leglock-consensus</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.junit.platform</groupId>
      <artifactId>junit-platform-launcher</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <executions>
          <!-- The certifier's tests use the mutants. Maven resolves this jar even if tests are skipped. -->
          <execution>
            <goals>
              <goal>test-jar</goal>
            </goals>
            <configuration>
              <skip>false</skip>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
