<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.leglock</groupId>
    <artifactId>leglock-parent</artifactId>
    <version>${revision}</version>
  </parent>
  <artifactId>leglock-distribution</artifactId>
  <packaging>pom</packaging>
  <description>The archive that users install</description>

  <dependencies>
    <dependency>
      <groupId>io.leglock.product</groupId>
      <artifactId>leglock-cli</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.leglock.testing</groupId>
      <artifactId>leglock-tools</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>

  <profiles>
    <!-- -Ddistribution=tar.gz (or zip, or dir) writes the distribution to target. -->
    <profile>
      <id>distribution</id>
      <activation>
        <property>
          <name>distribution</name>
        </property>
      </activation>
      <build>
        <plugins>
          <plugin>
            <artifactId>maven-assembly-plugin</artifactId>
            <version>3.7.1</version>
            <configuration>
              <descriptors>
                <descriptor>assembly.xml</descriptor>
              </descriptors>
              <formats>
                <format>${distribution}</format>
              </formats>
              <finalName>leglock-${project.version}</finalName>
              <appendAssemblyId>false</appendAssemblyId>
              <attach>false</attach>
              <tarLongFileMode>posix</tarLongFileMode>
            </configuration>
            <executions>
              <execution>
                <phase>package</phase>
                <goals>
                  <goal>single</goal>
                </goals>
              </execution>
            </executions>
          </plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>
